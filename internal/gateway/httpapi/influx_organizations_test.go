package httpapi

import (
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/series"
)

func TestOrganizationPrefix(t *testing.T) {
	configured := InfluxOrganizations{
		ByBucket: map[string]string{"grid": "north"}, ByID: map[string]string{"00000000000000aa": "north"}, Prefixed: []string{"west"},
	}
	everywhere := InfluxOrganizations{ByBucket: map[string]string{wildcard: "north"}, Prefixed: []string{wildcard}}
	for name, test := range map[string]struct {
		organizations   InfluxOrganizations
		query           string
		isUpgraded      bool
		expected        string
		expectedRefusal string
		isRetryable     bool
	}{
		"None":             {query: "bucket=grid&org=", isUpgraded: true},
		"Default":          {query: "bucket=grid&org=a/b", expected: "org=a%2Fb/"},
		"DefaultID":        {query: "bucket=grid&orgID=00000000000000bb", expected: "org=00000000000000bb/"},
		"Upgraded":         {query: "bucket=grid&org=north", isUpgraded: true, expectedRefusal: "--influx-bucket-org grid=north to", isRetryable: true},
		"Unprefixed":       {organizations: configured, query: "bucket=grid/hourly&org=north", isUpgraded: true},
		"UnprefixedID":     {organizations: configured, query: "bucket=grid&orgID=00000000000000aa", isUpgraded: true},
		"UnknownID":        {organizations: configured, query: "bucket=grid&orgID=00000000000000bb", expectedRefusal: "--influx-org-id", isRetryable: true},
		"ContradictoryID":  {organizations: configured, query: "bucket=grid&org=south&orgID=00000000000000aa", expectedRefusal: "belongs to"},
		"Second":           {organizations: configured, query: "bucket=grid&org=south", expected: "org=south/"},
		"SecondUpgraded":   {organizations: configured, query: "bucket=grid&org=south", isUpgraded: true, expectedRefusal: "--influx-prefixed-org south", isRetryable: true},
		"Prefixed":         {organizations: configured, query: "bucket=grid&org=west", isUpgraded: true, expected: "org=west/"},
		"AnyBucket":        {organizations: everywhere, query: "bucket=other&org=north", isUpgraded: true},
		"AnyOrganization":  {organizations: everywhere, query: "bucket=other&org=south", isUpgraded: true, expected: "org=south/"},
		"ReservedBucket":   {query: "bucket=org=north", expectedRefusal: "reserved"},
		"ControlCharacter": {query: "bucket=grid&org=%01", expectedRefusal: "control character"},
	} {
		t.Run(name, func(t *testing.T) {
			parameters, err := url.ParseQuery(test.query)
			require.NoError(t, err)
			actual, err := test.organizations.parseOrganization(parameters)
			if err == nil {
				actual, err = test.organizations.formatPrefix(actual, parseBucket(parameters).database, test.isUpgraded)
			}
			require.Equal(t, test.expected, actual)
			if test.expectedRefusal == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, test.expectedRefusal)
				require.Equal(t, test.isRetryable, series.AsError(err).Retryable())
			}
		})
	}
}
