package main

import "github.com/phasordb/phasordb/internal/gateway/httpapi"

// influxFlags must be the same for all nodes of a cluster.
type influxFlags struct {
	InfluxBucketOrg   map[string]string `env:"PHASORDB_INFLUX_BUCKET_ORG" mapsep:"," placeholder:"BUCKET=ORG,..." help:"The InfluxDB organization whose streams in BUCKET, or * for any other, have no prefix org=ORG/."`
	InfluxOrgID       map[string]string `env:"PHASORDB_INFLUX_ORG_ID" mapsep:"," placeholder:"ID=ORG,..." help:"The InfluxDB organization that has each orgID."`
	InfluxPrefixedOrg []string          `env:"PHASORDB_INFLUX_PREFIXED_ORG" placeholder:"ORG" help:"The InfluxDB organizations, or *, that get the prefix org=ORG/ although release 0.4.0 has stored streams without one."`
}

func (f influxFlags) buildOrganizations() httpapi.InfluxOrganizations {
	return httpapi.InfluxOrganizations{ByBucket: f.InfluxBucketOrg, ByID: f.InfluxOrgID, Prefixed: f.InfluxPrefixedOrg}
}

// formatArguments returns the flags that give a node the values of f.
func (f influxFlags) formatArguments() (arguments []string) {
	for bucket, organization := range f.InfluxBucketOrg {
		arguments = append(arguments, "--influx-bucket-org="+bucket+"="+organization)
	}
	for id, organization := range f.InfluxOrgID {
		arguments = append(arguments, "--influx-org-id="+id+"="+organization)
	}
	for _, organization := range f.InfluxPrefixedOrg {
		arguments = append(arguments, "--influx-prefixed-org="+organization)
	}
	return arguments
}
