package etcdmember

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/platform/task"
)

// Remove takes the member called name out of the config store, and keeps it from joining again until Readmit.
// It returns the remaining voters. It refuses unless a majority of those answers. A repetition completes an interrupted call.
func Remove(ctx context.Context, client *clientv3.Client, name string) (voterNames []string, _ error) {
	members, err := listMembers(ctx, client)
	if err != nil {
		return nil, err
	}
	peerURLs, err := listPeerURLs(ctx, client, members, name)
	if err != nil {
		return nil, err
	}
	isRemoved := func(member *etcdserverpb.Member) bool { return slices.Contains(peerURLs, member.PeerURLs[0]) }
	remaining := slices.DeleteFunc(members, func(member *etcdserverpb.Member) bool { return member.IsLearner || isRemoved(member) })
	for _, member := range remaining {
		voterNames = append(voterNames, member.Name)
	}
	slices.Sort(voterNames)
	if len(peerURLs) == 0 {
		return nil, fmt.Errorf("no coordinator has the --name %q; the voters are %s", name, strings.Join(voterNames, ", "))
	}
	endpoints := listAnsweringEndpoints(ctx, client, remaining)
	if len(endpoints) < cluster.Majority(len(remaining)) {
		return nil, fmt.Errorf("without %s, %d of the %d remaining voters %v answer, expected at least %d; start them, or remove those that are down first",
			name, len(endpoints), len(remaining), voterNames, cluster.Majority(len(remaining)))
	}
	if err := requireEmbeddedMember(ctx, client, endpoints[0]); err != nil {
		return nil, err
	}
	client.SetEndpoints(endpoints...) // The removed member would stop before its reply.

	operations := []clientv3.Op{clientv3.OpDelete(addressKeyPrefix + name)}
	for _, peerURL := range peerURLs {
		operations = append(operations, clientv3.OpPut(removedKeyPrefix+peerURL, name))
	}
	if _, err := client.Txn(ctx).Then(operations...).Commit(); err != nil {
		return nil, fmt.Errorf("record the removal of %s: %w", name, err)
	}
	// Raft drops a change of the membership while another is in progress.
	for {
		if members, err = listMembers(newRequestContext(ctx), client); err == nil {
			index := slices.IndexFunc(members, isRemoved)
			if index < 0 {
				return voterNames, nil
			}
			_, err = client.MemberRemove(newRequestContext(ctx), members[index].ID)
		}
		if !task.System.Sleep(ctx, retryDelay) {
			return nil, fmt.Errorf("remove the member %s; repeat the command: %w", name, errors.Join(err, ctx.Err()))
		}
	}
}

// requireEmbeddedMember refuses an external etcd, whose members can have the names of coordinators.
func requireEmbeddedMember(ctx context.Context, client *clientv3.Client, endpoint string) error {
	connection, err := client.Dial(endpoint)
	if err != nil {
		return fmt.Errorf("connect to the member at %s: %w", endpoint, err)
	}
	defer connection.Close()
	if _, err = fetchValue(ctx, connection, getSuspectMethod); status.Code(err) == codes.Unimplemented {
		return fmt.Errorf("the member at %s belongs to an external etcd, in which coordinators are not members; nothing was changed: only stop the coordinator", endpoint)
	} else if err != nil {
		return fmt.Errorf("ask the member at %s whether a coordinator embeds it: %w", endpoint, err)
	}
	return nil
}

// Readmit lets the removed member called name join again.
func Readmit(ctx context.Context, client *clientv3.Client, name string) error {
	peerURLs, err := listRemovedURLs(ctx, client, name)
	if err == nil && len(peerURLs) == 0 {
		err = fmt.Errorf("no removed coordinator has the --name %q", name)
	}
	for _, peerURL := range peerURLs {
		if _, err := client.Delete(ctx, removedKeyPrefix+peerURL); err != nil {
			return fmt.Errorf("delete the removal of %s: %w", peerURL, err)
		}
	}
	return err
}

func listMembers(ctx context.Context, client *clientv3.Client) ([]*etcdserverpb.Member, error) {
	listing, err := client.MemberList(ctx)
	if err != nil {
		return nil, fmt.Errorf("list the members: %w", err)
	}
	return listing.Members, nil
}

// listPeerURLs returns the peer URLs of the member called name and of its removed predecessors.
func listPeerURLs(ctx context.Context, client *clientv3.Client, members []*etcdserverpb.Member, name string) ([]string, error) {
	peerURLs, err := listRemovedURLs(ctx, client, name)
	if err != nil {
		return nil, err
	}
	address, err := client.Get(ctx, addressKeyPrefix+name)
	if err != nil {
		return nil, fmt.Errorf("read the peer URL of %s: %w", name, err)
	}
	for _, entry := range address.Kvs {
		peerURLs = append(peerURLs, string(entry.Value))
	}
	for _, member := range members {
		if member.Name == name {
			peerURLs = append(peerURLs, member.PeerURLs[0])
		} else if member.Name != "" { // Release 0.4.0 leaves the key of a renamed member.
			peerURLs = slices.DeleteFunc(peerURLs, func(peerURL string) bool { return peerURL == member.PeerURLs[0] })
		}
	}
	slices.Sort(peerURLs)
	return slices.Compact(peerURLs), nil
}

func listRemovedURLs(ctx context.Context, client *clientv3.Client, name string) (peerURLs []string, _ error) {
	removed, err := client.Get(ctx, removedKeyPrefix, clientv3.WithPrefix())
	if err != nil {
		return nil, fmt.Errorf("list the removed members: %w", err)
	}
	for _, entry := range removed.Kvs {
		if string(entry.Value) == name {
			peerURLs = append(peerURLs, strings.TrimPrefix(string(entry.Key), removedKeyPrefix))
		}
	}
	return peerURLs, nil
}

// listAnsweringEndpoints returns a client URL of each of members that answers with its own ID.
func listAnsweringEndpoints(ctx context.Context, client *clientv3.Client, members []*etcdserverpb.Member) (endpoints []string) {
	ctx, cancel := context.WithTimeout(ctx, slowRequestTimeout)
	defer cancel()
	calls := task.StartCalls(task.System, len(members), func(index int) bool {
		if len(members[index].ClientURLs) == 0 {
			return false
		}
		response, err := client.Status(ctx, members[index].ClientURLs[0])
		return err == nil && response.Header.GetMemberId() == members[index].ID
	})
	for range members {
		if index, hasAnswered := calls.Next(); hasAnswered {
			endpoints = append(endpoints, members[index].ClientURLs[0])
		}
	}
	return endpoints
}
