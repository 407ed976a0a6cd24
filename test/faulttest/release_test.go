//go:build e2e

package faulttest

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/test/clustertest"
)

// release is a commit that clusters run.
type release struct {
	commit        string
	formatVersion cluster.FormatVersion
}

var (
	firstRelease  = release{"89c00c8", cluster.FormatVersion1}
	secondRelease = release{"f6df7a1", cluster.FormatVersion2}
	thirdRelease  = release{"8e01133", cluster.FormatVersion3}
	fourthRelease = release{"a3b81f07", cluster.FormatVersion4}
	fifthRelease  = release{"add2edf3", cluster.FormatVersion5}
)

// executables has the paths of the programs of a release.
type executables struct{ server, client string }

func runTool(t *testing.T, directory, program string, arguments ...string) string {
	t.Helper()
	command := exec.CommandContext(t.Context(), program, arguments...)
	command.Dir, command.Env = directory, append(os.Environ(), "CGO_ENABLED=0")
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s: %s", command, output)
	return strings.TrimSpace(string(output))
}

var (
	releaseMutex  sync.Mutex
	builtReleases = map[release]executables{}
)

// buildRelease builds only at the first call. It skips the test if the git history lacks the commit.
// With -trimpath, Go's build cache serves the packages although directory differs in each run.
func buildRelease(t *testing.T, released release) executables {
	directory := filepath.Join(filepath.Dir(clustertest.Binary(t)), released.commit) // clustertest.Main deletes it.
	if err := exec.CommandContext(t.Context(), "git", "cat-file", "-e", released.commit+"^{commit}").Run(); err != nil {
		t.Skipf("commit %s is unavailable: %v", released.commit, err)
	}
	releaseMutex.Lock()
	defer releaseMutex.Unlock()
	if built, exists := builtReleases[released]; exists {
		return built
	}
	require.NoError(t, os.CopyFS(filepath.Join(directory, "releasedclient"), os.DirFS("testdata/releasedclient")))
	archivePath := filepath.Join(directory, "source.tar")
	repository := runTool(t, ".", "git", "rev-parse", "--show-toplevel")
	runTool(t, repository, "git", "archive", "--output", archivePath, released.commit)
	runTool(t, directory, "tar", "-xf", archivePath)
	versionFlag := "-ldflags=-X github.com/phasordb/phasordb/internal/cluster/buildinfo.releaseVersion=" + released.commit
	runTool(t, directory, "go", "build", "-trimpath", "-buildvcs=false", versionFlag, "-o", "bin/", "./cmd/phasordb", "./releasedclient")
	builtReleases[released] = executables{
		server: filepath.Join(directory, "bin", "phasordb"),
		client: filepath.Join(directory, "bin", "releasedclient"),
	}
	return builtReleases[released]
}

// This test is not parallel, so no cluster of this package runs beside the compiler.
func TestReleasesBuild(t *testing.T) {
	for _, released := range []release{firstRelease, secondRelease, thirdRelease, fourthRelease, fifthRelease} {
		require.Contains(t, runTool(t, ".", buildRelease(t, released).server, "--help"), "coordinator")
	}
}

// releasedClient is a running testdata/releasedclient.
type releasedClient struct {
	scenario *scenario
	command  *exec.Cmd
	input    io.Closer
	logPath  string
}

// releasedPrefix is that of the streams of a scenario's first released client.
const releasedPrefix = "released"

func (s *scenario) startReleasedClient(binary, prefix string, retryTimeout time.Duration) *releasedClient {
	logFile, err := os.Create(filepath.Join(s.cluster.Directory, localcluster.LogDirectoryName, prefix+"-client.log"))
	s.require(err)
	defer logFile.Close()
	command := exec.CommandContext(s.t.Context(), binary, s.cluster.URL(), prefix, retryTimeout.String())
	command.Stdout, command.Stderr = logFile, logFile
	input, err := command.StdinPipe()
	s.require(err)
	s.require(command.Start())
	return &releasedClient{scenario: s, command: command, input: input, logPath: logFile.Name()}
}

func (c *releasedClient) countOutput(text string) int {
	content, err := os.ReadFile(c.logPath)
	c.scenario.require(err)
	return bytes.Count(content, []byte(text))
}

func (c *releasedClient) countRounds() int { return c.countOutput("round ") }

func (c *releasedClient) waitForOutput(text string, expectedCount int) {
	c.scenario.t.Helper()
	c.scenario.waitUntil(recoveryTimeout, func(context.Context) error {
		if actual := c.countOutput(text); actual < expectedCount {
			return fmt.Errorf("the released client has printed %q %d times, expected %d", text, actual, expectedCount)
		}
		return nil
	})
}

// waitForRound returns when the client has completed a round that began after the call.
func (c *releasedClient) waitForRound() {
	c.scenario.t.Helper()
	c.waitForOutput("round ", c.countRounds()+2)
}

// finish requires that the client had no error and no wrong answer.
func (c *releasedClient) finish() {
	c.scenario.t.Helper()
	c.waitForRound()
	c.scenario.require(c.input.Close())
	c.scenario.require(c.command.Wait())
	c.scenario.t.Logf("the released client completed %d rounds", c.countRounds())
}
