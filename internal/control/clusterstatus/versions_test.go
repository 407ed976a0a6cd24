package clusterstatus

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/configstore"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/series"
)

func observeUpgradedCluster() *observation {
	program := &pb.ProgramVersion{Version: "v9", Commit: "abc", MaxFormatVersion: uint32(cluster.NewestFormatVersion)}
	o := observeHealthyCluster()
	o.state.FormatVersion = cluster.FormatVersion1
	o.registry.Candidates = []*pb.CandidateRecord{{Address: "c", Program: program}}
	for _, report := range o.nodes {
		report.Program = program
	}
	for _, report := range o.replicas {
		report.Program = program
	}
	return o
}

func TestEveryOutdatedOrSilentServerBlocksTheFinalization(t *testing.T) {
	addLease := func(address string) func(*observation) {
		return func(o *observation) {
			o.registry.Candidates = append(o.registry.Candidates, &pb.CandidateRecord{Address: address})
		}
	}
	for name, test := range map[string]struct {
		change                                func(*observation)
		expectedOutdated, expectedUnreachable string
	}{
		"lease of a previous process": {addLease("c"), "", ""},
		"old coordinator":             {addLease(""), "a coordinator", ""},
		"old replica":                 {func(o *observation) { o.replicas[makeReplicaID(1)].Program = nil }, "replica g/1", ""},
		"old node":                    {func(o *observation) { o.nodes[2].Program = nil }, "node b", ""},
		"silent coordinator": {
			func(o *observation) {
				o.registry.Coordinators = []configstore.Registration{{Address: "c"}, {Address: "d"}}
			},
			"", "a coordinator",
		},
		"silent member":  {func(o *observation) { o.members[0].ReadError = context.Canceled }, "", "the config store member"},
		"unlisted voter": {func(o *observation) { o.setVoters(2, 3) }, "", "the voter c2 of the config store"},
		"silent replica": {func(o *observation) { delete(o.replicas, makeReplicaID(1)) }, "", "replica g/1"},
		"silent node":    {func(o *observation) { delete(o.nodes, 2) }, "", "node b"},
		"down node":      {func(o *observation) { o.state.Journals[2].State = cluster.Sealed }, "", "node b"},
	} {
		o := observeUpgradedCluster()
		test.change(o)
		actual := o.findFinalizationBlockers(cluster.NewestFormatVersion)
		require.Equal(t, test.expectedOutdated, joinServerNames(actual.Outdated), name)
		require.Equal(t, test.expectedUnreachable, joinServerNames(actual.Unreachable), name)
		require.False(t, actual.IsStale, name)
		o.registry = nil
		require.True(t, o.findFinalizationBlockers(cluster.NewestFormatVersion).IsStale, name)
	}
}

func joinServerNames(descriptions []string) string {
	names := make([]string, len(descriptions))
	for index, description := range descriptions {
		names[index], _, _ = strings.Cut(description, " at ")
	}
	return strings.Join(names, ", ")
}

func TestMixedClusterIsHealthyAndShowsVersionsAndThePendingFinalization(t *testing.T) {
	o := observeUpgradedCluster()
	o.nodes[2].Program = nil
	status := o.summarize()
	require.True(t, status.Healthy)
	require.Equal(t, "abc", status.Nodes[0].Commit)
	require.Equal(t, series.FirstRelease, status.Nodes[1].Version)
	var text strings.Builder
	require.NoError(t, WriteText(&text, &status))
	for _, pattern := range []string{`^a .* v9 +-$`, `^b .* first-release +-$`, `^g/0 .* v9 +-$`, `^c +v9 +-$`, `finalization is pending`} {
		require.Regexp(t, "(?m)"+pattern, text.String())
	}
	o.state.FormatVersion = cluster.NewestFormatVersion
	require.False(t, o.summarize().FinalizationPending)
}
