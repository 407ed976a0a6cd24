package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/series"
)

func TestTitleSelectsTheTagThatQueriesRead(t *testing.T) {
	selectKey := mapStoredKeys([]*series.Stream{nil, {Tags: map[string]string{"Scale": "10", "Bay": "1", "kv": "230"}}})
	for title, expected := range map[string]string{
		"scale": "scale", "SCALE": "scale", "Unit": "unit", "Nominal Frequency": "nominal_frequency", "kV": "kv", "Bay": "Bay", "BAY": "Bay", "bay": "bay", "Owner": "Owner",
	} {
		actual, err := selectKey(title)
		require.NoError(t, err)
		require.Equal(t, expected, actual, title)
	}
	_, err := selectKey("Scale")
	require.ErrorContains(t, err, `call it "scale"`)
}
