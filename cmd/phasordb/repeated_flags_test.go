package main

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/test/clustertest"
)

func TestSecondValueOfAFlagIsRefused(t *testing.T) {
	for commandLine, expected := range map[string]string{
		"import f --separator ab --prefix north --prefix south":       "--prefix is passed more than once",
		"import f --separator ab --tag a=1 --tag b=2 --url a --url b": "expected one character",
	} {
		output, err := exec.CommandContext(t.Context(), clustertest.Binary(t), strings.Fields(commandLine)...).CombinedOutput()
		require.Error(t, err)
		require.Contains(t, string(output), expected)
	}
}
