package simulation

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/configstore"
	"github.com/phasordb/phasordb/internal/journal/diskid"
	"github.com/phasordb/phasordb/internal/journal/protocol"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/transport"
	"github.com/phasordb/phasordb/internal/platform/vfs"
	"github.com/phasordb/phasordb/internal/platform/vfs/memfs"
	"github.com/phasordb/phasordb/internal/server/replica"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/simulation/network"
)

// Replica is the machine of a journal replica, with the disk that outlives its processes.
type Replica struct {
	*Server
	ID cluster.ReplicaID

	// component belongs to the latest process.
	component *replica.Replica
	disk      *memfs.Disk
	// oldDisk is a copy of the disk from an earlier time.
	oldDisk *memfs.Disk
	// isDamaged is set from a loss of synced data until the replica has caught up.
	isDamaged      bool
	hasFlippedBits bool
	// isJoining is set until a new machine serves as a complete member. A crash before that can cost it its ID.
	isJoining bool
	// isRetired is set on a machine that has a replacement.
	isRetired bool
	// isUnrecorded is set if the config store was lost before any other checkpoint had this machine's address.
	isUnrecorded bool

	slowUntil time.Duration
	// Each fsync takes syncTime longer until syncTimeEnd.
	syncTime, syncTimeEnd time.Duration
	// Each byte that is read from the log takes logByteReadTime. The pending reads end at logReadsEnd.
	logByteReadTime, logReadsEnd time.Duration
	// diskFaultCountdown, if positive, is the number of disk operations up to the one that fails.
	diskFaultCountdown int
}

func (c *Cluster) addReplicas() {
	for group := range c.Settings.GroupCount {
		for member := range c.Settings.GroupSize {
			id := cluster.ReplicaID{Group: fmt.Sprint("group", group), Member: member}
			c.Replicas = append(c.Replicas, c.newReplica(id, id.String(), memfs.New()))
		}
	}
}

func (c *Cluster) newReplica(id cluster.ReplicaID, address string, disk *memfs.Disk) *Replica {
	r := &Replica{ID: id, disk: disk, oldDisk: memfs.New(), isJoining: true}
	r.Server = c.addHost(address).addServer(address, r.runProcess)
	r.Host.setSite(c.Settings.Sites.getMemberSite(id.Member))
	r.onPowerLoss = func() { r.disk.Crash(c.random) }
	c.replicasByAddress[address] = r
	return r
}

func (r *Replica) runProcess(ctx context.Context, endpoint *network.Endpoint) {
	c := r.cluster
	r.disk.InjectErrors(r.interceptDiskOperation)
	directory, err := r.disk.Open()
	if !c.requireNoError(err) {
		return
	}
	defer directory.Close()
	config := c.Settings.Replica
	config.ID, config.GroupSize, config.Address = r.ID, c.Settings.GroupSize, r.Name
	if c.Settings.Sites.Count() > 1 {
		config.Location = r.Host.getLocation()
	}
	// By default there is no space reserve, which would receive most flipped bits.
	config.SpaceReserveBytes = cmp.Or(config.SpaceReserveBytes, -1)
	err = c.runWithConfigStore(ctx, endpoint, func(ctx context.Context, store *configstore.Store) error {
		r.component = replica.New(replica.Dependencies{
			Scheduler: endpoint.Process.GetScheduler(), Network: endpoint, ConfigStore: store, Directory: directory,
		}, config)
		endpoint.Listen(r.Name, replicaService{r.component, c})
		endpoint.Process.Go(func() { r.waitForRepair(ctx) })
		return r.component.Run(ctx)
	})
	r.handleExit(err, directory)
}

// handleExit does what the error message tells the operator to do, if a fault explains the error.
func (r *Replica) handleExit(err error, directory vfs.FS) {
	isRefused := errors.Is(err, cluster.ErrSuperseded) || errors.Is(err, replica.ErrNotRestored)
	switch {
	case err == nil || errors.Is(err, errInjected):
	case isRefused && r.isRetired:
		r.cluster.count("exits of superseded replicas")
		r.isDisabled = r.isDisabled || r.cluster.loop.DrawChance(0.3)
	case isRefused && (r.isDamaged || r.isJoining), r.isUnrecorded && errors.Is(err, replica.ErrNotRestored):
		r.cluster.Log("the operator empties the directory of %s", r.Name)
		r.disk, r.isDamaged, r.isUnrecorded = memfs.New(), true, false
	case series.HasCode(err, series.CodeDataLoss) && r.hasFlippedBits:
		_ = diskid.Remove(directory) // After an injected error, the next process fails in the same way.
	default:
		r.cluster.Fail(checkNoError, "%s exits: %v", r.Name, err)
	}
}

// isCompleteMember reports whether the process serves as the member that the config store shows, and has been rebuilt.
func (r *Replica) isCompleteMember() bool {
	state := r.cluster.GetState()
	if record := state.Replicas[r.ID]; r.component == nil || record == nil || record.Address != r.Name || record.Rebuilding {
		return false
	}
	request := &pb.GetReplicaStatusRequest{Target: protocol.MakeTarget(state, r.ID)}
	_, err := r.component.GetReplicaStatus(context.Background(), request)
	return err == nil
}

// waitForRepair clears isDamaged and isJoining at the moment at which an operator would go on to the next disk.
func (r *Replica) waitForRepair(ctx context.Context) {
	c, process := r.cluster, r.endpoint.Process
	for (r.isDamaged || r.isJoining) && process.Sleep(ctx, c.loop.DrawDuration(0, 40*time.Millisecond)) {
		if c.isRestoring || !r.isCompleteMember() {
			continue
		}
		if r.isDamaged && (!r.component.IsCaughtUp() || r.hasCorruptSegmentFile()) {
			continue
		}
		if r.isDamaged {
			c.count("damaged disks repaired")
		}
		r.isDamaged, r.hasFlippedBits, r.isJoining = false, false, false
		c.Log("%s has caught up", r.Name)
		c.checker.auditDisks()
	}
}

// replicaService counts the calls that show which states the runs reach.
type replicaService struct {
	*replica.Replica
	cluster *Cluster
}

func (s replicaService) ServeAppends(stream transport.Stream) {
	s.Replica.ServeAppends(appendStream{stream, s.cluster})
}

func (s replicaService) Seal(ctx context.Context, request *pb.SealRequest) (*pb.SealResponse, error) {
	response, err := s.Replica.Seal(ctx, request)
	if response.GetAbstains() {
		s.cluster.count("abstentions in seals")
	}
	return response, err
}

func (s replicaService) StoreTail(ctx context.Context, request *pb.StoreTailRequest) (*pb.StoreTailResponse, error) {
	s.cluster.count("tail copies")
	return s.Replica.StoreTail(ctx, request)
}

func (s replicaService) Fetch(ctx context.Context, request *pb.FetchRequest, send func(*pb.ReplicationEntry) error) error {
	return s.Replica.Fetch(ctx, request, func(entry *pb.ReplicationEntry) error {
		s.cluster.count("repaired entries")
		return send(entry)
	})
}

type appendStream struct {
	transport.Stream
	cluster *Cluster
}

func (s appendStream) Send(message pb.Message) {
	if response, _ := message.(*pb.AppendResponse); response.GetSealed() {
		s.cluster.count("requests refused by a seal")
	}
	s.Stream.Send(message)
}
