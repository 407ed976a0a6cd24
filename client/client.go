// Package client is the Go client of PhasorDB. It routes each write and query
// to the node that owns the stream, and retries through takeovers.
//
// Every error that an operation returns is a *series.Error, which says whether
// the operation is retryable and whether a write may have been stored.
package client

import (
	"context"
	"crypto/tls"
	"net"
	"slices"
	"strings"
	"sync"

	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/platform/transport"
	"github.com/phasordb/phasordb/internal/query"
	"github.com/phasordb/phasordb/internal/query/source"
	"github.com/phasordb/phasordb/series"
)

// ErrClosed is the cause of the failure of an operation whose Writer or Client is
// closed. Test for it with errors.Is. Such a failure has series.CodeClosed, and is not retryable.
var ErrClosed error = series.Errorf(series.CodeClosed, "the writer or its client is closed")

// newClosedError returns a failure that wraps ErrClosed, and that the caller may modify.
func newClosedError() *series.Error {
	failure := series.Errorf(series.CodeClosed, "%w", ErrClosed)
	failure.Message = series.AsError(ErrClosed).Message
	return failure
}

// Options configures a Client. The zero value suits a cluster without TLS and tokens.
type Options struct {
	// TLS is used for https URLs. If it is nil, the system's root certificates are.
	TLS *tls.Config
	// Token is sent as a bearer token.
	Token string
	// DialContext, if not nil, opens the TCP connections, for example from a chosen local address.
	DialContext func(ctx context.Context, network, address string) (net.Conn, error)
}

// Client is a connection to a cluster. It is safe for concurrent use.
type Client struct {
	dialer *transport.Dialer
	routes *routeWatcher
	ctx    context.Context // Ends at Close.
	cancel context.CancelFunc

	probeLimiter  *probeLimiter
	queryPaths    *queryPaths
	queryServices *sync.Map // From queryEndpoint to pbconnect.QueryServiceClient.
	callPacers    *sync.Map // From address to *callPacer.
	verifiedNames *verifiedNames
	hints         *query.Hints
	// getClosingWriter returns the one Writer of CloseTagRequest, because every range stores a mark of each.
	getClosingWriter func() *Writer
	// A view, such as a result of OpenSnapshot, has other options in reader, and shares the fields above.
	reader source.Reader
	// keepsFlaggedSamples is set in a result of WithFlaggedSamples, and omitsFlaggedPoints in one of WithoutFlaggedSamples.
	keepsFlaggedSamples, omitsFlaggedPoints bool
}

// Owner identifies a storage node.
type Owner struct {
	Node    string
	Address string
}

// Connect returns a Client once one of the comma-separated URLs has supplied
// the routing table. It fails if none of them answers. The Client learns the
// other nodes from the table.
func Connect(ctx context.Context, urls string, options Options) (*Client, error) {
	var seeds []string
	var tlsConfig *tls.Config
	for url := range strings.SplitSeq(urls, ",") {
		address, usesTLS, err := transport.ParseURL(strings.TrimSpace(url))
		if err != nil {
			return nil, series.Errorf(series.CodeInvalid, "%w", err)
		}
		seeds = append(seeds, address)
		if usesTLS {
			if tlsConfig = options.TLS; tlsConfig == nil {
				tlsConfig = &tls.Config{}
			}
		}
	}
	c := &Client{dialer: transport.NewDialer(tlsConfig, options.Token), queryServices: new(sync.Map), callPacers: new(sync.Map), verifiedNames: new(verifiedNames)}
	c.getClosingWriter = sync.OnceValue(func() *Writer { return c.NewWriter(WriterOptions{RetryTimeout: updateTagsTimeout}) })
	c.reader, c.hints = source.NewReader(task.System, queryRouter{c}), new(query.Hints)
	c.dialer.SetDialFunc(options.DialContext)
	c.dialer.DetectGateway(ctx)
	c.dialer.DetectMismatchObserver(ctx)
	c.ctx, c.cancel = context.WithCancel(context.Background())
	c.routes = newRouteWatcher(c.dialer, seeds)
	c.probeLimiter = sharedProbeLimiter
	c.queryPaths = newQueryPaths(c)
	c.dialer.BindCluster(c.routes.getClusterID)
	if err := c.routes.start(ctx, c.ctx); err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

// Close releases the connections, and closes the Client's Writers. Pending
// and later operations fail with ErrClosed. It does nothing on a result of OpenSnapshot.
func (c *Client) Close() {
	if c.reader.Snapshot.ID != 0 {
		return
	}
	c.cancel()
	c.dialer.Close()
}

func (c *Client) isClosed() bool { return c.ctx.Err() != nil }

// RangeCount returns the number of hash ranges of the cluster.
func (c *Client) RangeCount() int { return c.routes.getTable().routes.CountRanges() }

// OwnerOf returns the last known owner of a stream, or the zero Owner.
func (c *Client) OwnerOf(id series.StreamID) Owner {
	table := c.routes.getTable()
	return makeOwner(table.routes.GetRoute(series.RangeOf(id, table.routes.CountRanges())).Owner)
}

// Owners returns the nodes that own at least one range, ordered by name.
func (c *Client) Owners() []Owner {
	owners := c.routes.getTable().listOwners()
	slices.SortFunc(owners, func(a, b Owner) int { return strings.Compare(a.Node, b.Node) })
	return owners
}
