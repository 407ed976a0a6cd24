package snapshot

import (
	"context"
	"time"

	"github.com/phasordb/phasordb/internal/cluster/peer"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/task"
)

const (
	pathProbeInterval = time.Second
	pathProbeTimeout  = 3 * time.Second
	maxProbedPaths    = 8
)

// ownerPath has the addresses of an owner and of its forwarder, which is empty for the direct path.
type ownerPath struct{ owner, forwarder string }

func (d *Dependencies) getOwner(path ownerPath) peer.Node {
	if path.forwarder == "" {
		return d.Network.Node(path.owner)
	}
	return d.Network.ForwardToNode(path.forwarder, path.owner)
}

// probePath reports whether the owner responds on path within pathProbeTimeout.
func (d *Dependencies) probePath(ctx context.Context, path ownerPath) bool {
	ctx, cancel := d.Scheduler.WithTimeout(ctx, pathProbeTimeout)
	defer cancel()
	_, err := d.getOwner(path).GetNodeStatus(ctx, &pb.GetNodeStatusRequest{})
	return err == nil
}

// selectPath returns current, unless its probes fail both before and after a response on another path.
// An owner that only pauses therefore keeps its path, and its running call.
func (d *Dependencies) selectPath(ctx context.Context, current ownerPath) ownerPath {
	if d.probePath(ctx, current) || ctx.Err() != nil {
		return current
	}
	if other, isFound := d.findOtherPath(ctx, current); isFound && !d.probePath(ctx, current) && ctx.Err() == nil {
		return other
	}
	return current
}

// findOtherPath probes up to maxProbedPaths random paths besides current, and returns the first that responds.
func (d *Dependencies) findOtherPath(ctx context.Context, current ownerPath) (_ ownerPath, isFound bool) {
	var paths []ownerPath
	if current.forwarder != "" {
		paths = append(paths, ownerPath{owner: current.owner})
	}
	journals := d.ConfigStore.Snapshot().ListOpenJournals()
	for _, index := range d.Scheduler.Random().Perm(len(journals)) {
		if address := journals[index].Address; address != current.owner && address != current.forwarder && len(paths) < maxProbedPaths {
			paths = append(paths, ownerPath{owner: current.owner, forwarder: address})
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	probes := task.StartCalls(d.Scheduler, len(paths), func(index int) bool { return d.probePath(ctx, paths[index]) })
	for range paths {
		if index, hasResponded := probes.Next(); hasResponded {
			return paths[index], true
		}
	}
	return current, false
}

// waitForPathChange returns the first result of selectPath that differs from current, or current once ctx ends.
func (d *Dependencies) waitForPathChange(ctx context.Context, current ownerPath) ownerPath {
	selected := current
	for selected == current && d.Scheduler.Sleep(ctx, pathProbeInterval) {
		selected = d.selectPath(ctx, current)
	}
	return selected
}
