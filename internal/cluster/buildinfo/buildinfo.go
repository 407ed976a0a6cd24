// Package buildinfo identifies the running program.
package buildinfo

import (
	"cmp"
	"runtime/debug"

	"golang.org/x/mod/module"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
)

// scripts/release sets these with the linker's -X.
var releaseVersion, releaseCommit string

var version, commit = identifyProgram()

// Describe returns the version of this program.
func Describe() *pb.ProgramVersion {
	return &pb.ProgramVersion{Version: version, Commit: commit, MaxFormatVersion: uint32(cluster.NewestFormatVersion)}
}

func identifyProgram() (version, commit string) {
	if info, ok := debug.ReadBuildInfo(); ok {
		version, commit = parseBuildInfo(info)
	}
	return cmp.Or(releaseVersion, version, "devel"), cmp.Or(releaseCommit, commit, "unknown")
}

// parseBuildInfo returns an empty string for what the go command has not recorded.
func parseBuildInfo(info *debug.BuildInfo) (version, commit string) {
	if info.Main.Version != "(devel)" {
		version = info.Main.Version
	}
	for _, setting := range info.Settings {
		if setting.Key == "vcs.revision" {
			return version, setting.Value
		}
	}
	commit, _ = module.PseudoVersionRev(version) // A download of a tagged version names no commit.
	return version, commit
}
