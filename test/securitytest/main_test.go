//go:build e2e

package securitytest

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/internal/platform/security"
	"github.com/phasordb/phasordb/internal/platform/transport"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/clustertest"
)

const (
	waitTimeout  = time.Minute
	pollInterval = 50 * time.Millisecond
)

func TestMain(m *testing.M) { clustertest.Main(m) }

type securedCluster struct {
	*clustertest.Cluster
	admin *session
}

// session makes the requests of one token.
type session struct {
	*client.Client
	dialer *transport.Dialer
	url    string
}

func TestTokens(t *testing.T) {
	c := &securedCluster{Cluster: clustertest.Start(t, localcluster.Config{NodeCount: 2, Secure: true})}
	c.admin = c.openSession(t, c.Credentials().AdminToken)
	t.Run("Prefixes", c.testPrefixes)
	t.Run("MisnamedDeletion", c.testMisnamedDeletion)
	t.Run("Producers", c.testProducerReports)
	t.Run("Collector", c.testCollector)
	t.Run("Takeover", c.testTakeover)
	t.Run("End", c.testEndOfTokens)
	t.Run("Exports", c.testExports)
	t.Run("Scans", c.testScans)
	t.Run("Outage", c.testOutageAndRestore)
}

func (c *securedCluster) runCommand(t *testing.T, secret string, arguments ...string) (string, error) {
	authority := filepath.Join(c.Credentials().Identity.Directory, security.AuthorityFileName)
	return c.RunCommand(t.Context(), slices.Concat(arguments, []string{"--url", c.URL(), "--tls-ca", authority, "--token", secret})...)
}

// runTokenCommand returns the output of "phasordb token", and waits until every server has seen its effect.
func (c *securedCluster) runTokenCommand(t *testing.T, arguments ...string) string {
	t.Helper()
	output, err := c.runCommand(t, c.Credentials().AdminToken, append([]string{"token"}, arguments...)...)
	require.NoError(t, err)
	output = strings.TrimSpace(output)
	if arguments[0] == "create" {
		c.waitForStatus(t, output, func(status int) bool {
			return status != http.StatusUnauthorized && status != http.StatusServiceUnavailable
		})
	}
	return output
}

// waitForStatus waits until isExpected accepts the reply of every server to a request with secret.
func (c *securedCluster) waitForStatus(t *testing.T, secret string, isExpected func(status int) bool, roles ...localcluster.Role) {
	t.Helper()
	dialer := transport.NewDialer(c.Credentials().Identity.NewAnonymousConfig(), secret)
	defer dialer.Close()
	for _, process := range c.Processes(roles...) {
		require.Eventually(t, func() bool {
			status, _ := (&session{dialer: dialer, url: process.HTTPURL}).sendRequest(t.Context(), "GET /metrics", "")
			return status != 0 && isExpected(status)
		}, waitTimeout, pollInterval, process.Name)
	}
}

func (c *securedCluster) openSession(t *testing.T, secret string) *session {
	t.Helper()
	tlsConfig := c.Credentials().Identity.NewAnonymousConfig()
	connection, err := client.Connect(t.Context(), c.URL(), client.Options{TLS: tlsConfig, Token: secret})
	require.NoError(t, err)
	s := &session{connection, transport.NewDialer(tlsConfig, secret), c.Processes(localcluster.RoleNode)[0].HTTPURL}
	t.Cleanup(connection.Close)
	t.Cleanup(s.dialer.Close)
	return s
}

// openRequest takes a target such as "GET /v1/raw?stream=a".
func (s *session) openRequest(ctx context.Context, target, body string) (*http.Response, error) {
	method, path, _ := strings.Cut(target, " ")
	request, err := http.NewRequestWithContext(ctx, method, s.url+path, strings.NewReader(body))
	if err != nil {
		return nil, err
	}
	return s.dialer.Do(request)
}

// sendRequest returns the status, or 0 without a reply, and the warnings and the body.
func (s *session) sendRequest(ctx context.Context, target, body string) (status int, reply string) {
	response, err := s.openRequest(ctx, target, body)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	return response.StatusCode, fmt.Sprintf("%s%s %v", response.Header["Phasordb-Warning"], content, err)
}

func (s *session) requireStatus(t *testing.T, expected int, target, body string) (reply string) {
	t.Helper()
	actual, reply := s.sendRequest(t.Context(), target, body)
	require.Equal(t, expected, actual, "%s returned %s", target, reply)
	return reply
}

// mutate submits one operation in a new Writer, and waits for it.
func (s *session) mutate(ctx context.Context, submit func(*client.Writer) (*client.Ack, error)) error {
	writer := s.NewWriter(client.WriterOptions{RetryTimeout: waitTimeout})
	defer writer.Close()
	ack, err := submit(writer)
	if err != nil {
		return err
	}
	return ack.Wait(ctx)
}

func (s *session) writePoint(ctx context.Context, stream series.Stream, timestamp int64, value float64) error {
	return s.mutate(ctx, func(writer *client.Writer) (*client.Ack, error) {
		return writer.Write(ctx, client.Run{Stream: stream, Points: series.Points{Times: []int64{timestamp}, Values: []float64{value}}})
	})
}

func requireCode(t *testing.T, expected series.Code, err error) {
	t.Helper()
	require.True(t, series.HasCode(err, expected), "the error is %v, expected the code %s", err, expected)
}
