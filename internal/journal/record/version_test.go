package record

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
)

func encodeBody(t testing.TB, kinds ...pb.Mutation_Kind) []byte {
	body := &pb.RecordBody{Layouts: []*pb.Layout{{Id: 99}}}
	for _, kind := range kinds {
		body.Mutations = append(body.Mutations, &pb.Mutation{Kind: kind, Layout: 99, Points: make([]byte, 1000)})
	}
	encoded, err := body.MarshalVT()
	require.NoError(t, err)
	return encoded
}

func TestEveryDefinedKindHasASupportedVersion(t *testing.T) {
	for kind, name := range pb.Mutation_Kind_name {
		version, err := FindRequiredVersion(encodeBody(t, pb.Mutation_Kind(kind)))
		if kind := pb.Mutation_Kind(kind); kind == pb.Mutation_KIND_CHECK_TAGS || kind == pb.Mutation_KIND_CLOSE_REQUEST {
			require.ErrorContains(t, err, "unknown kind", "no journal may have %s", name)
			continue
		}
		require.NoError(t, err, name)
		require.Equal(t, kindVersions[kind], version, name)
		require.True(t, version.IsSupported(), name)
	}
}

func TestBodyRequiresTheVersionOfItsNewestKind(t *testing.T) {
	original := kindVersions
	t.Cleanup(func() { kindVersions = original })
	kindVersions[pb.Mutation_KIND_DESCRIBE] = cluster.FormatVersion2
	version, err := FindRequiredVersion(encodeBody(t, pb.Mutation_KIND_DESCRIBE, pb.Mutation_KIND_POINTS))
	require.NoError(t, err)
	require.Equal(t, cluster.FormatVersion2, version)
}

func TestTruncatedBodyIsRefusedExactlyIfItDoesNotDecode(t *testing.T) {
	body := encodeBody(t, pb.Mutation_KIND_POINTS, pb.Mutation_KIND_DESCRIBE)
	for length := range body {
		_, actual := FindRequiredVersion(body[:length])
		expected := new(pb.RecordBody).UnmarshalVTUnsafe(body[:length])
		require.Equal(t, expected == nil, actual == nil, "length=%d", length)
	}
}

func BenchmarkFindRequiredVersion(b *testing.B) {
	const mutationCount = 16
	body := encodeBody(b, make([]pb.Mutation_Kind, mutationCount)...)
	b.ReportAllocs()
	for b.Loop() {
		if _, err := FindRequiredVersion(body); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*mutationCount), "ns/mutation")
}
