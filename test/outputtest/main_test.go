//go:build e2e

package outputtest

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/internal/platform/security"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/clustertest"
)

const (
	waitTimeout  = time.Minute
	pollInterval = 50 * time.Millisecond
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// TestOutputs shares one cluster among its subtests. The commands publish and rules have tokens with prefixes, and only the documented scopes.
func TestOutputs(t *testing.T) {
	f := startFixture(t, localcluster.Config{NodeCount: 3, Secure: true})
	t.Run("replay", f.testReplay)
	t.Run("replayedChange", f.testReplayAcrossAChangedChannel)
	t.Run("derived", f.testDerivedStreams)
	t.Run("alarms", f.testAlarms)
	t.Run("missed", f.testMissedAlarms)
	t.Run("replaced", f.testReplacedFiller)
	t.Run("restarted", f.testReplacedFillerAfterARestart)
	t.Run("newStatus", f.testNewStatusStream)
	t.Run("downtime", f.testAlarmOnDerivedStreamAfterADowntime)
	t.Run("paired", f.testAlarmOnPairedStream)
	t.Run("threshold", f.testChangedThreshold)
	t.Run("unsuitable", f.testUnsuitableDevices)
	t.Run("foreign", f.testForeignChangesOfADerivedStream)
	t.Run("late", f.testLateSamples)
	t.Run("repeated", f.testRepeatedTimes)
	t.Run("commonStep", f.testCommonClockStep)
	t.Run("renamed", f.testRenamedRule)
	t.Run("duplicates", f.testDuplicateCollectors)
	t.Run("ratio", f.testChangedRatio)
	t.Run("inherited", f.testChangedInputTags)
	t.Run("expiry", f.testExpiredInputs)
	t.Run("former", f.testFormerInputs)
	t.Run("undone", f.testUndoneDeletionOfAnInput)
	t.Run("stateless", f.testDeletedInputWithoutAState)
	t.Run("kept", f.testKeptWindows)
	t.Run("refusals", f.testRefusedRules)
	t.Run("live", f.testLive)
}

type fixture struct {
	cluster    *clustertest.Cluster
	connection *client.Client
	writer     *client.Writer
	// credentialFlags has the flags of each command for a secure cluster.
	credentialFlags map[string][]string
}

func startFixture(t testing.TB, config localcluster.Config) *fixture {
	cluster := clustertest.Start(t, config)
	f, options := &fixture{cluster: cluster, credentialFlags: map[string][]string{}}, client.Options{}
	if config.Secure {
		options = client.Options{TLS: cluster.Credentials().Identity.NewAnonymousConfig(), Token: cluster.Credentials().AdminToken}
		f.createTokens(t)
	}
	var err error
	f.connection, err = client.Connect(t.Context(), cluster.URL(), options)
	require.NoError(t, err)
	t.Cleanup(f.connection.Close)
	f.writer = f.connection.NewWriter(client.WriterOptions{})
	return f
}

func (f *fixture) createTokens(t testing.TB) {
	listFlags := func(token string) []string {
		return []string{"--tls-ca", filepath.Join(f.cluster.Credentials().Identity.Directory, security.AuthorityFileName), "--token", strings.TrimSpace(token)}
	}
	adminFlags := listFlags(f.cluster.Credentials().AdminToken)
	f.credentialFlags["import"], f.credentialFlags["collect"] = adminFlags, adminFlags
	for command, grants := range map[string]string{
		"publish": "--scope read --prefix recorded --prefix live",
		"alarms":  "--scope read,write --prefix alarm --prefix alarms",
		"rules":   "--scope read,write,delete --prefix derived --prefix alarm --prefix alarms --prefix refused",
	} {
		token, err := f.cluster.RunCommand(t.Context(), slices.Concat([]string{"token", "create", command, "--url", f.cluster.URL()}, strings.Fields(grants), adminFlags)...)
		require.NoError(t, err)
		f.credentialFlags[command] = listFlags(token)
	}
}

// process is a running command of phasordb.
type process struct {
	*exec.Cmd
	logPath string
}

func writeFile(t testing.TB, content string) string {
	path := filepath.Join(t.TempDir(), "file.toml")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func (f *fixture) startCommand(t testing.TB, arguments ...string) *process {
	return f.startWithPrefix(t, nil, arguments)
}

func (f *fixture) startWithPrefix(t testing.TB, prefix, arguments []string) *process {
	line := slices.Concat(prefix, []string{clustertest.Binary(t)}, arguments, f.credentialFlags[arguments[0]], []string{"--url", f.cluster.URL()})
	p := &process{exec.Command(line[0], line[1:]...), filepath.Join(t.TempDir(), "log")}
	log, err := os.Create(p.logPath)
	require.NoError(t, err)
	defer log.Close()
	p.Stdout, p.Stderr = log, log
	require.NoError(t, p.Start())
	t.Cleanup(func() {
		p.kill()
		if strings.Contains(p.readLog(), "DATA RACE") {
			t.Fail()
		}
		if t.Failed() {
			t.Logf("the log of %s is:\n%.8000s", arguments[0], p.readLog())
		}
	})
	return p
}

func (p *process) kill() {
	_ = p.Process.Kill() // The process may have ended.
	_ = p.Wait()
}

func (p *process) terminate(t testing.TB) {
	require.NoError(t, p.Process.Signal(syscall.SIGTERM))
	require.NoError(t, p.Wait())
}

func (p *process) readLog() string {
	content, _ := os.ReadFile(p.logPath) // The caller finds nothing in an unreadable log.
	return string(content)
}

func (p *process) waitForLog(t testing.TB, text string) {
	t.Helper()
	require.Eventually(t, func() bool { return strings.Contains(p.readLog(), text) }, waitTimeout, pollInterval, "the log lacks %q", text)
}

// killOwner kills the node of a stream, which restarts when the test ends.
func (f *fixture) killOwner(t *testing.T, name string) {
	node := f.connection.OwnerOf(series.IDFromName(name)).Node
	require.NoError(t, f.cluster.Kill(node))
	t.Cleanup(func() { require.NoError(t, f.cluster.Restart(node)) })
}

func newStream(name string, tagPairs ...string) series.Stream {
	stream := series.Named(name)
	stream.Tags = map[string]string{}
	for index := 0; index < len(tagPairs); index += 2 {
		stream.Tags[tagPairs[index]] = tagPairs[index+1]
	}
	return stream
}

func getFrameTime(index, rate int64) int64 { return index/rate*1e9 + (index%rate*1e9+rate/2)/rate }
