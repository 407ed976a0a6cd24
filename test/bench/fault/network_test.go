//go:build e2e

package fault

import (
	"context"
	"errors"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/test/bench/link"
	"github.com/phasordb/phasordb/test/bench/workload"
	"github.com/phasordb/phasordb/test/clustertest"
)

func TestMain(m *testing.M) {
	if err := link.EnterPrivateNamespace(); err != nil {
		log.Printf("the tests of network faults will be skipped: %v", err)
	}
	clustertest.Main(m)
}

// startEndpoint starts a server that reads a request, and replies with as many bytes as its query says.
func startEndpoint(t *testing.T) localcluster.Process {
	for _, err := range []error{CheckPacketFilter(), link.CheckSupport()} {
		if err != nil {
			t.Skip(err)
		}
	}
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		byteCount, _ := strconv.Atoi(request.URL.RawQuery)
		_, _ = response.Write(make([]byte, byteCount))
	}))
	t.Cleanup(server.Close)
	return localcluster.Process{HTTPURL: server.URL}
}

func exchangeBytes(ctx context.Context, clientIndex int, server localcluster.Process, uploadBytes, downloadBytes int) error {
	url, body := server.HTTPURL+"?"+strconv.Itoa(downloadBytes), strings.NewReader(strings.Repeat("x", uploadBytes))
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, body)
	if err != nil {
		return err
	}
	transport := http.Transport{DialContext: NewClientDialFunc(clientIndex), DisableKeepAlives: true}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	_, err = io.Copy(io.Discard, response.Body)
	return err
}

func requireUnreachable(t *testing.T, clientIndex int, server localcluster.Process) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	require.ErrorIs(t, exchangeBytes(ctx, clientIndex, server, 0, 0), context.DeadlineExceeded)
}

func TestDegradedLinkIsSharedByTheEndpointsOfAHost(t *testing.T) {
	slowLink := workload.Link{MegabitsPerSecond: 16, MaxQueueDelay: workload.Duration(time.Second)}
	for name, test := range map[string]struct {
		link                       workload.Link
		uploadBytes, downloadBytes int // For each of two endpoints.
		minDuration                time.Duration
	}{
		"upload":          {slowLink, 500_000, 0, 500 * time.Millisecond},
		"download":        {slowLink, 0, 500_000, 500 * time.Millisecond},
		"two round trips": {workload.Link{Delay: workload.Duration(100 * time.Millisecond)}, 0, 0, 400 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			host := []localcluster.Process{startEndpoint(t), startEndpoint(t)}
			undo, err := degradeLink(host, test.link, 1)
			require.NoError(t, err)
			startedAt := time.Now()
			var exchanges errgroup.Group
			for _, server := range host {
				exchanges.Go(func() error { return exchangeBytes(t.Context(), 0, server, test.uploadBytes, test.downloadBytes) })
			}
			require.NoError(t, exchanges.Wait())
			actual := time.Since(startedAt)
			t.Logf("duration=%s", actual)
			require.NoError(t, undo())
			require.GreaterOrEqual(t, actual, test.minDuration)
		})
	}
}

func TestLossAffectsOnlyItsHostUntilItIsUndone(t *testing.T) {
	lossy, healthy := startEndpoint(t), startEndpoint(t)
	undo, err := degradeLink([]localcluster.Process{lossy}, workload.Link{LossFraction: 1}, 1)
	require.NoError(t, err)
	requireUnreachable(t, 0, lossy)
	require.NoError(t, exchangeBytes(t.Context(), 0, healthy, 1, 1))
	require.NoError(t, undo())
	require.NoError(t, exchangeBytes(t.Context(), 0, lossy, 1, 1))
}

func TestBlockedClientsAloneCannotReachAnEndpoint(t *testing.T) {
	blocked, healthy := startEndpoint(t), startEndpoint(t)
	undo, err := blockClients([]localcluster.Process{blocked}, 1)
	require.NoError(t, err)
	requireUnreachable(t, 0, blocked)
	require.NoError(t, exchangeBytes(t.Context(), 1, blocked, 1, 1))
	require.NoError(t, exchangeBytes(t.Context(), 0, healthy, 1, 1))
	require.NoError(t, undo())

	undo, err = blockClients([]localcluster.Process{blocked}, 0)
	require.NoError(t, err)
	requireUnreachable(t, MaxClientCount-1, blocked)
	response, err := http.Get(blocked.HTTPURL) // A server connects from the default address.
	require.NoError(t, err)
	response.Body.Close()
	require.NoError(t, undo())
}

func TestReusedPortDoesNotInheritAFault(t *testing.T) {
	isolated, healthy := startEndpoint(t), startEndpoint(t)
	table, flows, err := newLoopbackTable([]localcluster.Process{isolated})
	require.NoError(t, err)
	// The private namespace has no other user of this port.
	source, target := netip.AddrPortFrom(loopbackAddress, 20000), netip.MustParseAddrPort(healthy.Address())
	table.add("element", "flows { %d . %s . %d }", source.Port(), target.Addr(), target.Port())
	table.addDropRule(flows.sent)
	undo, err := table.install()
	require.NoError(t, err)
	dialer := net.Dialer{LocalAddr: net.TCPAddrFromAddrPort(source), Timeout: 10 * time.Second}
	conn, err := dialer.Dial("tcp", target.String())
	require.NoError(t, err)
	require.NoError(t, errors.Join(conn.(*net.TCPConn).SetLinger(0), conn.Close(), undo()))
}
