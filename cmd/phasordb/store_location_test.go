package main

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLocationIncludesTheEndpointOfTheEnvironment(t *testing.T) {
	explicit, directory := digestStoreLocation("s3://bucket?endpoint=http://first"), digestStoreLocation("file:///data")
	t.Setenv("AWS_ENDPOINT_URL_S3", "")
	for _, variable := range []string{"AWS_ENDPOINT_URL", "AWS_ENDPOINT_URL_S3"} {
		t.Setenv(variable, "http://first")
		require.Equal(t, explicit, digestStoreLocation("s3://bucket"), variable)
		t.Setenv(variable, "http://second")
		require.NotEqual(t, explicit, digestStoreLocation("s3://bucket"), variable)
		require.Equal(t, directory, digestStoreLocation("file:///data"), variable)
	}
}
