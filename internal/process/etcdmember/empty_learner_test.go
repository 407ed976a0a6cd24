//go:build e2e

package etcdmember

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/process/access"
)

// The learner knows no member until a leader sends it the log, and the voters elect none until it has answered them.
func TestVotersResumeBesideALearnerThatHasNoLogYet(t *testing.T) {
	t.Parallel()
	configs := makeConfigs(t, "a", "b", "c")
	stops := startMembers(t, configs...)
	stops[0]()
	settings, err := newSettings(t.Context(), configs[0], access.Policy{})
	require.NoError(t, err)
	joining := &starter{Config: configs[0], settings: settings, stopPeerServer: func() {}}
	settings, err = joining.prepareStart(t.Context())
	require.NoError(t, err)
	stops[1]()
	stops[2]()
	learner, err := joining.launchEtcd(*settings)
	require.NoError(t, err)
	defer joining.stopPeerServer()
	defer abortEtcd(learner)

	startMembers(t, configs[1:]...)
	require.NoError(t, promote(t.Context(), learner.Server))
}
