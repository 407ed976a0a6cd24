package httpapi

import (
	"cmp"
	"net/url"
	"regexp"
	"slices"
	"strings"

	"github.com/phasordb/phasordb/internal/platform/formernames"
	"github.com/phasordb/phasordb/series"
)

// wildcard stands for every bucket or organization in InfluxOrganizations.
const wildcard = "*"

var organizationIDPattern = regexp.MustCompile(`^[0-9a-f]{16}$`)

// InfluxOrganizations says which streams belong to an InfluxDB organization. All gateways of a cluster need the same value.
//
// Invariant: two organizations never have the same stream name, because at most one of each bucket has no prefix org=ORG/.
type InfluxOrganizations struct {
	// ByBucket has the organization whose names have no prefix, by bucket or wildcard. A bucket's retention policy is ignored.
	ByBucket map[string]string
	// ByID has the name of each organization that clients may state by its ID.
	ByID map[string]string
	// Prefixed has the organizations, or wildcard, that get a prefix even if release 0.4.0 may have stored their streams without one.
	Prefixed []string
}

// parseOrganization returns the name of the organization of a request, its ID if that is unknown, or "" without either.
func (o InfluxOrganizations) parseOrganization(parameters url.Values) (string, error) {
	organization := cmp.Or(parameters.Get("org"), parameters.Get("orgID"))
	organization = cmp.Or(o.ByID[organization], organization)
	if named := o.ByID[parameters.Get("orgID")]; named != "" && named != organization {
		return "", series.Errorf(series.CodeInvalid, "org=%.64q, but orgID=%.64q belongs to %.64q", organization, parameters.Get("orgID"), named)
	}
	tagged := series.Stream{ID: series.StreamID{1}, Name: "org", Tags: map[string]string{formernames.OrganizationTag: organization}}
	if err := tagged.Validate(); err != nil {
		return "", series.AsError(err).WithPrefix("org")
	}
	return organization, nil
}

// formatPrefix returns the start of the names that organization writes to database. If release 0.4.0 may have stored them without it,
// or if organization may be the ID of one that has none, the error is retryable, so that Telegraf keeps its points until o is corrected.
func (o InfluxOrganizations) formatPrefix(organization, database string, mayHaveFormerStreams bool) (string, error) {
	if strings.HasPrefix(database, "org=") {
		return "", series.Errorf(series.CodeInvalid, "the bucket or database %.64q starts with org=, which is reserved for organizations", database)
	}
	unprefixed := cmp.Or(o.ByBucket[database], o.ByBucket[wildcard])
	switch {
	case organization == "" || organization == unprefixed:
		return "", nil
	case slices.Contains(o.Prefixed, organization):
	case unprefixed != "" && organizationIDPattern.MatchString(organization):
		return "", series.Errorf(series.CodeUnavailable, "the ID %s may be that of the organization %.64q; start the nodes with --influx-org-id %[1]s=ORG",
			organization, unprefixed)
	case mayHaveFormerStreams && !slices.Contains(o.Prefixed, wildcard):
		return "", series.Errorf(series.CodeUnavailable, "release 0.4.0 may have stored streams of org=%.64q in the bucket %.64q; start the nodes with "+
			"--influx-bucket-org %.64[2]s=%.64[1]s to continue them, or with --influx-prefixed-org %.64[1]s for new ones", organization, database)
	}
	return formatPair("org", organization), nil
}
