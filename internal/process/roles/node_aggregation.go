package roles

import (
	"context"
	"slices"
	"strings"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/budget"
	"github.com/phasordb/phasordb/internal/platform/security"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/platform/transport"
	"github.com/phasordb/phasordb/internal/process/server"
	"github.com/phasordb/phasordb/internal/server/node/aggregator"
	"github.com/phasordb/phasordb/internal/server/node/ingest"
)

// serveAggregation relays the writes of small producers to their owners. Their batches take memory from pool.
func serveAggregation(env *server.Environment, pool *budget.Pool) {
	relay := aggregator.New(aggregator.Dependencies{
		Scheduler:   task.System,
		IsPermitted: func(address string) bool { return hasOpenJournal(env, address) },
		DialChannels: func(ctx context.Context, address string) (transport.Stream, error) {
			conn, err := env.Dialer.DialFramed(ctx, address, transport.ChannelsPath)
			if err != nil {
				return nil, err
			}
			conn.MoveToRelayLoop()
			return conn, nil
		},
	})
	limit := &transport.InputLimit{Pool: pool, MeasureFrame: ingest.MeasureBatch}
	env.Mux.Handle(transport.AggregatePath, transport.LimitClientStreams(transport.FramedHandler(func(ctx context.Context, conn *transport.Conn) {
		release := conn.LimitInput(ctx, limit)
		defer release()
		conn.MoveToRelayLoop()
		relay.Serve(conn, encodeCaller(security.GetCaller(ctx)))
	})))
	env.ExportMetrics(func(samples server.Samples) {
		samples.AddGauge("node_aggregated_producers", "Producers that use this node as their aggregator or its standby.",
			float64(relay.CountProducers()))
	})
}

// encodeCaller gives an owner of release 0.4.0 only the scopes that have no prefixes.
func encodeCaller(caller security.Caller) *pb.ChannelCaller {
	message := &pb.ChannelCaller{Actor: caller.Actor, Address: caller.Address, Via: caller.Via, TokenName: strings.TrimPrefix(caller.Actor, "token:")}
	grants := caller.Grants
	if !caller.HasToken() && len(caller.Prefixes) > 0 { // The gateway has checked the scopes.
		grants = []security.Grant{{Scopes: []security.Scope{security.ScopeRead, security.ScopeWrite, security.ScopeDelete}, Prefixes: caller.Prefixes}}
	}
	message.IsUnrestricted = grants == nil
	for _, grant := range grants {
		if encoded := pb.NewGrant(grant); len(grant.Prefixes) > 0 {
			message.PrefixGrants = append(message.PrefixGrants, encoded)
		} else {
			message.Scopes = append(message.Scopes, encoded.Scopes...)
		}
	}
	return message
}

// decodeCaller returns the producer of a channel that sender has opened. A sender with a token cannot delegate.
func decodeCaller(message *pb.ChannelCaller, sender security.Caller) security.Caller {
	if sender.HasToken() {
		return sender
	}
	caller := security.Caller{Actor: message.Actor, Address: message.Address, Via: message.Via}
	if !message.IsUnrestricted {
		for _, grant := range append([]*pb.Grant{{Scopes: message.Scopes}}, message.PrefixGrants...) {
			caller.Grants = append(caller.Grants, grant.ToGrant())
		}
	}
	return caller
}

func hasOpenJournal(env *server.Environment, address string) bool {
	journals := env.Config.Snapshot().ListOpenJournals()
	return slices.ContainsFunc(journals, func(journal *cluster.Journal) bool { return journal.Address == address })
}
