package httpapi

import (
	"maps"
	"net/url"
	"slices"
	"strings"

	"github.com/phasordb/phasordb/series"
)

// A field of an InfluxDB series is the stream
// [org=ORG/]DATABASE[/rp=POLICY]/MEASUREMENT[/KEY=VALUE...]/FIELD.
//
// Invariant: different series have different names. A measurement can have
// several path elements, but only those of an organization, a policy and tags contain "=".
var (
	nameEscaper = strings.NewReplacer("%", "%25", "/", "%2F", "=", "%3D")
	// measurementEscaper encodes "%" only where it would be read as the start of an escape.
	measurementEscaper = strings.NewReplacer("=", "%3D", "%3D", "%253D", "%2F", "%252F", "%25", "%2525")
)

// influxBucket is a database and one of its retention policies.
type influxBucket struct {
	database, policy string
	// isPolicyInName is set for a bucket parameter of the form DATABASE/POLICY.
	isPolicyInName bool
	// organizationPrefix is the result of InfluxOrganizations.formatPrefix for organization.
	organization, organizationPrefix string
}

func parseBucket(parameters url.Values) influxBucket {
	if name := parameters.Get("bucket"); name != "" {
		database, policy, hasPolicy := strings.Cut(name, "/")
		return influxBucket{database: database, policy: policy, isPolicyInName: hasPolicy}
	}
	return influxBucket{database: parameters.Get("db"), policy: parameters.Get("rp")}
}

func isDefaultPolicy(policy string) bool { return policy == "" || policy == "autogen" }

func (b influxBucket) formatPrefix() (prefix string) {
	if b.database != "" || b.isPolicyInName {
		prefix = b.database + "/"
	}
	switch {
	case !isDefaultPolicy(b.policy):
		return prefix + formatPair("rp", b.policy)
	case b.isPolicyInName:
		return prefix + b.policy + "/"
	default:
		return prefix
	}
}

// formatSeriesPrefix returns the part of a stream name that precedes the field.
func (b influxBucket) formatSeriesPrefix(measurement string, tags map[string]string) string {
	measurement = measurementEscaper.Replace(measurement)
	// The measurement "autogen/m" in the bucket "d" must differ from "m" in "d/autogen".
	if head, tail, hasSlash := strings.Cut(measurement, "/"); hasSlash && isDefaultPolicy(head) {
		measurement = head + "%2F" + tail
	}
	var prefix strings.Builder
	prefix.WriteString(b.organizationPrefix + b.formatPrefix() + measurement + "/")
	for _, key := range slices.Sorted(maps.Keys(tags)) {
		prefix.WriteString(formatPair(key, tags[key]))
	}
	return prefix.String()
}

func formatPair(key, value string) string {
	return nameEscaper.Replace(key) + "=" + nameEscaper.Replace(value) + "/"
}

// resolveInfluxName continues a stream of release 0.4.0, even before the cluster knows which those are. It encodes the
// "@" of any other field that ends in @UUID, because the name would give that field of all series one stream.
func (a *api) resolveInfluxName(name string) series.Stream {
	if series.IsPlainName(name) {
		return series.Named(name)
	}
	if !a.client.SupportsPlacementKeys() {
		return series.Stream{ID: series.LiteralID(name), Name: name}
	}
	stream := a.client.ResolveName(name)
	if baseName := stream.BaseName(); baseName != name {
		return a.client.ResolveName(baseName + "%40" + name[len(baseName)+1:])
	}
	return stream
}
