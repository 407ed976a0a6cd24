package client

import (
	"context"
	"math/rand/v2"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/pb/pbconnect"
	"github.com/phasordb/phasordb/series"
)

// CreateSnapshot stores an immutable version of the selected data under name. That holds every write
// acknowledged before the call and none sent after it, and keeps them beyond the retention.
// It also holds the status streams of the selected streams.
// The error has series.CodeExists if the name is in use. After a retryable one, the snapshot may exist.
func (c *Client) CreateSnapshot(ctx context.Context, name string, selection series.SnapshotSelection) (series.Snapshot, error) {
	isFiltered := len(selection.Streams) == 0
	selection, err := c.addStatusStreams(ctx, selection)
	if err != nil {
		return series.Snapshot{}, err
	}
	requestID := rand.Uint64()
	newRequest := func(ticket *pb.CallTicket) *pb.CreateSnapshotRequest {
		return &pb.CreateSnapshotRequest{Name: name, Request: requestID, Selection: pb.NewSnapshotSelection(selection), Ticket: ticket,
			AllowsMissingStreams: isFiltered && len(selection.Streams) > 0}
	}
	response, err := callWithTickets(ctx, c, int(rand.Int32()),
		pbconnect.NewSnapshotServiceClient, pbconnect.SnapshotServiceClient.CreateSnapshot, newRequest)
	return response.ToSeries(), err
}

// ListSnapshots returns all snapshots, from the oldest to the newest.
func (c *Client) ListSnapshots(ctx context.Context) (snapshots []series.Snapshot, _ error) {
	response, err := callSnapshotService(ctx, c, pbconnect.SnapshotServiceClient.ListSnapshots, &pb.ListSnapshotsRequest{})
	for _, snapshot := range response.GetSnapshots() {
		snapshots = append(snapshots, snapshot.ToSeries())
	}
	return snapshots, err
}

// GetSnapshot returns the snapshot called name, or an error with series.CodeNotFound.
func (c *Client) GetSnapshot(ctx context.Context, name string) (series.Snapshot, error) {
	return c.fetchSnapshot(ctx, name, false)
}

func (c *Client) fetchSnapshot(ctx context.Context, name string, inspectsNames bool) (series.Snapshot, error) {
	if err := series.ValidateSnapshotName(name); err != nil && !series.IsBackupSnapshotName(name) && !series.IsScanSnapshotName(name) {
		return series.Snapshot{}, err
	}
	request := &pb.ListSnapshotsRequest{Name: name, InspectsNames: inspectsNames}
	response, err := callSnapshotService(ctx, c, pbconnect.SnapshotServiceClient.ListSnapshots, request)
	if err != nil {
		return series.Snapshot{}, err
	}
	if len(response.Snapshots) == 0 {
		return series.Snapshot{}, series.Errorf(series.CodeNotFound, "snapshot %q does not exist", name)
	}
	return response.Snapshots[0].ToSeries(), nil
}

// DeleteSnapshot permanently deletes the snapshot called name, or returns an error with series.CodeNotFound.
func (c *Client) DeleteSnapshot(ctx context.Context, name string) error {
	snapshot, err := c.GetSnapshot(ctx, name)
	if err != nil {
		return err
	}
	return c.DeleteSnapshotByID(ctx, snapshot.ID)
}

// DeleteSnapshotByID is DeleteSnapshot for a known snapshot. It never deletes a later one of the same name.
func (c *Client) DeleteSnapshotByID(ctx context.Context, id series.SnapshotID) error {
	request := &pb.DeleteSnapshotRequest{Id: uint64(id)}
	_, err := callSnapshotService(ctx, c, pbconnect.SnapshotServiceClient.DeleteSnapshot, request)
	return err
}

// OpenSnapshot returns a Client whose queries read the snapshot called name. They fail with
// series.CodeNotFound once it is deleted. The result shares the connections of c, and is closed with c.
func (c *Client) OpenSnapshot(ctx context.Context, name string) (*Client, error) {
	snapshot, err := c.fetchSnapshot(ctx, name, true)
	if err != nil {
		return nil, err
	}
	return c.WithSnapshot(snapshot), nil
}

// WithSnapshot is OpenSnapshot for a result of CreateSnapshot, GetSnapshot or ListSnapshots.
// For a snapshot of release 0.4.0, use OpenSnapshot, which also finds the names with :: or @UUID that were deleted before the upgrade.
func (c *Client) WithSnapshot(snapshot series.Snapshot) *Client {
	view := *c
	view.reader.Snapshot = snapshot
	return &view
}

// CheckCoverage returns an error with series.CodeInvalid if c reads a partial snapshot, and interval
// extends beyond that of the snapshot. A bound of series.AllTime stands for the snapshot's bound.
func (c *Client) CheckCoverage(interval series.Interval) error {
	return c.reader.CheckCoverage(interval)
}

func callSnapshotService[Request, Response any](ctx context.Context, c *Client,
	method func(pbconnect.SnapshotServiceClient, context.Context, Request) (Response, error), request Request,
) (Response, error) {
	return callServiceOnAnyNode(ctx, c, int(rand.Int32()), pbconnect.NewSnapshotServiceClient, method, request)
}
