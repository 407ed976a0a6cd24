package main

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestParseStoreFlags(t *testing.T) {
	const first, second = "s3://a/p?endpoint=http://one,two", "file:///b"
	for name, test := range map[string]struct {
		values        []string
		expected      []storeFlag
		expectedError string
	}{
		"one URL":       {values: []string{first}, expected: []storeFlag{{"", first}}},
		"repeated":      {values: []string{"north=" + first, "south=" + second}, expected: []storeFlag{{"north", first}, {"south", second}}},
		"one variable":  {values: []string{"north=" + first + " south=" + second}, expected: []storeFlag{{"north", first}, {"south", second}}},
		"missing site":  {values: []string{first, "south=" + second}, expectedError: "each must have the form SITE=URL"},
		"repeated site": {values: []string{"north=" + first, "north=" + second}, expectedError: `site "north" twice`},
		"repeated URL":  {values: []string{"north=" + second, "south=" + second + "/"}, expectedError: "the same URL"},
		"space":         {values: []string{"north=file:///a b"}, expectedError: "%20"},
	} {
		t.Run(name, func(t *testing.T) {
			actual, err := parseStoreFlags(test.values)
			if test.expectedError != "" {
				require.ErrorContains(t, err, test.expectedError)
			}
			require.Equal(t, test.expected, actual)
		})
	}
}
