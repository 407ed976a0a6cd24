package client

import (
	"cmp"
	"context"
	"slices"
	"time"

	"connectrpc.com/connect"
	"github.com/go-json-experiment/json"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/pb/pbconnect"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/platform/transport"
	"github.com/phasordb/phasordb/series"
)

const (
	// unfinalizedTimeout replaces pageTimeout while the routes show an upgrade, during which every call is refused.
	unfinalizedTimeout = 10 * time.Second
	devicePollInterval = 200 * time.Millisecond
)

// callDeviceService calls the owner of range 0.
func (c *Client) callDeviceService(ctx context.Context, send func(context.Context, pbconnect.DeviceServiceClient) error) error {
	if !c.SupportsPlacementKeys() {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, unfinalizedTimeout)
		defer cancel()
	}
	call := routedCall{client: c, ranges: []uint32{0}, sendToEndpoint: func(ctx context.Context, endpoint queryEndpoint) error {
		err := send(ctx, transport.NewClient(c.dialer.ForwardThrough(endpoint.forwarder), endpoint.owner, pbconnect.NewDeviceServiceClient))
		if connect.CodeOf(err) == connect.CodeUnimplemented {
			return series.Errorf(series.CodeUnavailable, "the node at %s has a release without the health of devices: upgrade the cluster", endpoint.owner)
		}
		return err
	}}
	return call.run(ctx)
}

// ReportDevices replaces the previous report of a collector, which must call it every series.DeviceReportInterval.
// If the report exceeds 1 MiB, the details are omitted. It needs the scope write.
func (c *Client) ReportDevices(ctx context.Context, report series.CollectorReport) error {
	request := &pb.ReportDevicesRequest{Collector: report.Name, StartTime: report.StartTime, SpoolBytes: report.SpoolBytes}
	for _, device := range report.Devices {
		request.Devices = append(request.Devices, &pb.DeviceReport{
			Name: device.Name, State: string(device.State), LastFrame: device.LastFrame, Latency: device.Latency,
			MissingFraction: device.MissingFraction, FlaggedFraction: device.FlaggedFraction, Detail: device.Detail,
		})
	}
	slices.SortFunc(request.Devices, func(a, b *pb.DeviceReport) int { return cmp.Compare(a.Name, b.Name) })
	if transport.CheckPublicRequestSize(request) != nil {
		for _, device := range request.Devices {
			device.Detail = ""
		}
		if err := transport.CheckPublicRequestSize(request); err != nil {
			return err
		}
	}
	return c.callDeviceService(ctx, func(ctx context.Context, service pbconnect.DeviceServiceClient) error {
		_, err := service.ReportDevices(ctx, request)
		return err
	})
}

// ListDevices returns the devices that match filter, and their collectors. A change appears within 10 s.
func (c *Client) ListDevices(ctx context.Context, filter series.DeviceFilter) (*series.DeviceList, error) {
	document, err := c.ListDevicesAsJSON(ctx, filter)
	if err != nil {
		return nil, err
	}
	list := new(series.DeviceList)
	return list, json.Unmarshal(document, list)
}

// ListDevicesAsJSON is ListDevices without the decoding of the result.
func (c *Client) ListDevicesAsJSON(ctx context.Context, filter series.DeviceFilter) ([]byte, error) {
	request := &pb.ListDevicesRequest{Prefix: filter.Prefix}
	for _, state := range filter.States {
		request.States = append(request.States, string(state))
	}
	ctx, cancel := context.WithTimeout(ctx, pageTimeout)
	defer cancel()
	for {
		var response *pb.ListDevicesResponse
		err := c.callDeviceService(ctx, func(ctx context.Context, service pbconnect.DeviceServiceClient) (err error) {
			response, err = service.ListDevices(ctx, request)
			return err
		})
		if err != nil || len(response.Json) > 0 {
			return response.GetJson(), err
		}
		if !task.System.Sleep(ctx, devicePollInterval) {
			return nil, series.Errorf(series.CodeUnavailable, "the owner of range 0 still waits for the reports of the collectors: %w", ctx.Err())
		}
	}
}

// ForgetCollector removes a collector that is down from the lists, with the devices that no other one has. It needs the scope admin.
func (c *Client) ForgetCollector(ctx context.Context, name string) error {
	isRetry := false
	return c.callDeviceService(ctx, func(ctx context.Context, service pbconnect.DeviceServiceClient) error {
		_, err := service.ForgetCollector(ctx, &pb.ForgetCollectorRequest{Collector: name})
		if isRetry && series.HasCode(transport.FromRPCError(err), series.CodeNotFound) { // An earlier attempt can have removed it.
			return nil
		}
		isRetry = true
		return err
	})
}
