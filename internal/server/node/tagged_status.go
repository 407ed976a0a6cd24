package node

import (
	"context"
	"maps"
	"slices"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/statusname"
	"github.com/phasordb/phasordb/internal/server/maintenance"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/series"
)

// collectTaggedStatusNames asks the owners of all ranges. One of release 0.5.0 reports none.
func (n *Node) collectTaggedStatusNames(ctx context.Context) (maintenance.TaggedStatusNames, error) {
	names := maintenance.TaggedStatusNames{}
	err := n.listOwnerNames(ctx, n.configStore.Snapshot(), &pb.ListFormerNamesRequest{ListsTaggedStatusNames: true}, func(response *pb.ListFormerNamesResponse) {
		for _, name := range response.Names {
			names[name] = true
		}
	})
	return names, err
}

// listTaggedStatusNames omits the usual names of status streams, which need no tag to keep their words.
func (n *Node) listTaggedStatusNames(ctx context.Context, states []tree.RangeState) (*pb.ListFormerNamesResponse, error) {
	names := map[string]bool{}
	for _, state := range states {
		streams, err := n.trees.ListStreams(ctx, state, func(stream series.Stream) bool { return len(listUnusualStatusNames(stream)) > 0 })
		if err != nil {
			return nil, err
		}
		for _, stream := range streams {
			for _, name := range listUnusualStatusNames(stream) {
				names[name], names[series.Named(name).BaseName()] = true, true
			}
		}
	}
	return &pb.ListFormerNamesResponse{Names: slices.Sorted(maps.Keys(names))}, nil
}

func listUnusualStatusNames(stream series.Stream) (names []string) {
	if name := stream.Tags["status_stream"]; name != "" && name != statusname.None {
		names = append(names, name)
	}
	if column := stream.Tags[statusname.ColumnTag]; column != "" {
		names = append(names, stream.BaseName()+"/"+column)
	}
	return slices.DeleteFunc(names, statusname.IsCandidate)
}
