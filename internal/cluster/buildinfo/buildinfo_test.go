package buildinfo

import (
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestVersionAndCommitOfEachKindOfBuild(t *testing.T) {
	const pseudoVersion = "v0.0.0-20260102030405-0123456789ab"
	revision := []debug.BuildSetting{{Key: "vcs", Value: "git"}, {Key: "vcs.revision", Value: "0123456789abcdef"}}
	for name, test := range map[string]struct {
		moduleVersion                   string
		settings                        []debug.BuildSetting
		expectedVersion, expectedCommit string
	}{
		"clone":                {pseudoVersion, revision, pseudoVersion, "0123456789abcdef"},
		"download of a commit": {pseudoVersion, nil, pseudoVersion, "0123456789ab"},
		"download of a tag":    {"v1.2.3", nil, "v1.2.3", ""},
		"go run":               {"(devel)", nil, "", ""},
	} {
		version, commit := parseBuildInfo(&debug.BuildInfo{Main: debug.Module{Version: test.moduleVersion}, Settings: test.settings})
		require.Equal(t, test.expectedVersion, version, name)
		require.Equal(t, test.expectedCommit, commit, name)
	}
}
