//go:build e2e

package main

import (
	"bufio"
	"context"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/test/clustertest"
)

// subscribeUntil interrupts phasordb subscribe at the first line that contains text, and returns the cursor of that line.
func (r commandRunner) subscribeUntil(t *testing.T, text string, arguments ...string) (cursor string) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	command := exec.CommandContext(ctx, clustertest.Binary(t), append([]string{"subscribe", "--url", r.cluster.URL()}, arguments...)...)
	command.Stderr = t.Output()
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	lines := bufio.NewScanner(output)
	for !strings.Contains(lines.Text(), text) {
		require.True(t, lines.Scan(), "the output has no %s", text)
	}
	var event struct{ Cursor string }
	require.NoError(t, json.Unmarshal(lines.Bytes(), &event))
	require.NoError(t, command.Process.Signal(os.Interrupt))
	require.NoError(t, command.Wait())
	return event.Cursor
}

func TestCommandsReportTheChangesThatPrecededACrash(t *testing.T) {
	runner := commandRunner{clustertest.Start(t, localcluster.Config{NodeCount: 2, RangeCount: 8}), t.TempDir()}
	runner.runCommand(t, "snapshot", "create", "before")
	cursor := runner.subscribeUntil(t, `"event":"start"`, "--all")
	const file = "time,a\n2024-01-31T12:00:00Z,1.5\n2024-01-31T12:00:01Z,2\n"
	require.NoError(t, os.WriteFile(filepath.Join(runner.directory, "input.csv"), []byte(file), 0o600))
	runner.runCommand(t, "import", "input.csv", "--prefix", "p")
	runner.killNode(t, 0)

	runner.subscribeUntil(t, `"streams":[{"name":"p/a","times":[1706702400000000000,1706702401000000000],"values":[1.5,2]}]`,
		"--all", "--cursor", cursor)
	require.Equal(t, "name,start,end\np/a,2024-01-31T12:00:00.000000000Z,2024-01-31T12:00:01.000000001Z\n",
		runner.runCommand(t, "query", "changes", "--prefix", "p/", "--since", "before"))
}
