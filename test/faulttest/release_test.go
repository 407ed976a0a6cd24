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

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/test/clustertest"
)

const releasedCommit = "89c00c8"

// release has the paths of the executables of releasedCommit.
type release struct{ server, client string }

func runTool(t *testing.T, directory, program string, arguments ...string) string {
	t.Helper()
	command := exec.CommandContext(t.Context(), program, arguments...)
	command.Dir = directory
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s: %s", command, output)
	return strings.TrimSpace(string(output))
}

var (
	releaseMutex sync.Mutex
	builtRelease *release
)

// buildRelease builds only at the first call. It skips the test if the git history lacks releasedCommit.
func buildRelease(t *testing.T) *release {
	directory := filepath.Join(filepath.Dir(clustertest.Binary(t)), releasedCommit) // clustertest.Main deletes it.
	if err := exec.CommandContext(t.Context(), "git", "cat-file", "-e", releasedCommit+"^{commit}").Run(); err != nil {
		t.Skipf("commit %s is unavailable: %v", releasedCommit, err)
	}
	releaseMutex.Lock()
	defer releaseMutex.Unlock()
	if builtRelease != nil {
		return builtRelease
	}
	require.NoError(t, os.CopyFS(filepath.Join(directory, "releasedclient"), os.DirFS("testdata/releasedclient")))
	archivePath := filepath.Join(directory, "source.tar")
	repository := runTool(t, ".", "git", "rev-parse", "--show-toplevel")
	runTool(t, repository, "git", "archive", "--output", archivePath, releasedCommit)
	runTool(t, directory, "tar", "-xf", archivePath)
	runTool(t, directory, "go", "build", "-buildvcs=false", "-o", "bin/", "./cmd/phasordb", "./releasedclient")
	builtRelease = &release{
		server: filepath.Join(directory, "bin", "phasordb"),
		client: filepath.Join(directory, "bin", "releasedclient"),
	}
	return builtRelease
}

// releasedClient is a running testdata/releasedclient.
type releasedClient struct {
	scenario *scenario
	command  *exec.Cmd
	input    io.Closer
	logPath  string
}

func (s *scenario) startReleasedClient(binary string) *releasedClient {
	logFile, err := os.Create(filepath.Join(s.directory, localcluster.LogDirectoryName, "released-client.log"))
	s.require(err)
	defer logFile.Close()
	command := exec.CommandContext(s.t.Context(), binary, s.cluster.URL())
	command.Stdout, command.Stderr = logFile, logFile
	input, err := command.StdinPipe()
	s.require(err)
	s.require(command.Start())
	return &releasedClient{scenario: s, command: command, input: input, logPath: logFile.Name()}
}

func (c *releasedClient) countRounds() int {
	content, err := os.ReadFile(c.logPath)
	c.scenario.require(err)
	return bytes.Count(content, []byte("round "))
}

// waitForRound returns when the client has completed a round that began after the call.
func (c *releasedClient) waitForRound() {
	c.scenario.t.Helper()
	expected := c.countRounds() + 2
	c.scenario.waitUntil(recoveryTimeout, func(context.Context) error {
		if actual := c.countRounds(); actual < expected {
			return fmt.Errorf("the released client has completed %d rounds, expected %d", actual, expected)
		}
		return nil
	})
}

// finish requires that the client had no error and no wrong answer.
func (c *releasedClient) finish() {
	c.scenario.t.Helper()
	c.waitForRound()
	c.scenario.require(c.input.Close())
	c.scenario.require(c.command.Wait())
	c.scenario.t.Logf("the released client completed %d rounds", c.countRounds())
}
