package main

import (
	"testing"
	"time"

	"github.com/alecthomas/kong"
	"github.com/stretchr/testify/require"
)

func TestNumberFlags(t *testing.T) {
	type flags struct {
		Code    uint16
		Count   int
		Level   float64
		Timeout time.Duration
	}
	parseFlags := func(arguments ...string) (result flags, err error) {
		_, err = kong.Must(&result, kong.OptionFunc(registerNumberMappers)).Parse(arguments)
		return result, err
	}
	actual, err := parseFlags("--code=0x10", "--count=-60", "--level=1e3", "--timeout=1s")
	require.NoError(t, err)
	require.Equal(t, flags{16, -60, 1000, time.Second}, actual)
	for _, argument := range []string{"--code=0060", "--code=65536", "--code=-1", "--count=1_0", "--level=1_0"} {
		_, err := parseFlags(argument)
		require.ErrorContains(t, err, "expected", argument)
	}
}
