package main

import (
	"context"
	"log/slog"
	"os"
	"os/signal"
	"syscall"
)

// runWithReloads runs the result of load, and replaces it by a new one at each SIGHUP. If that cannot be loaded, the
// current one keeps running. If it fails to run, as when its port is in use, the previous one runs again.
func runWithReloads[Service interface{ Run(context.Context) error }](ctx context.Context, logger *slog.Logger, load func() (Service, error)) error {
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	defer signal.Stop(hangups)
	current, err := load()
	if err != nil {
		return err
	}
	for previous := (*Service)(nil); ; {
		next, err := runUntilReloaded(ctx, logger, current, hangups, load)
		switch {
		case next != nil:
			previous, current = new(current), *next
		case err != nil && previous != nil && ctx.Err() == nil:
			logger.Error("the reloaded file has failed, so the previous one applies again", "error", err)
			previous, current = nil, *previous
		default:
			return err
		}
	}
}

// runUntilReloaded returns the replacement of service, or else the result of its Run.
func runUntilReloaded[Service interface{ Run(context.Context) error }](ctx context.Context, logger *slog.Logger, service Service,
	hangups <-chan os.Signal, load func() (Service, error),
) (*Service, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	result := make(chan error, 1)
	go func() { result <- service.Run(ctx) }()
	for {
		select {
		case err := <-result:
			return nil, err
		case <-hangups:
		}
		next, err := load()
		if err != nil {
			logger.Error("the file was not reloaded, and the previous one still applies", "error", err)
			continue
		}
		cancel()
		if err := <-result; err != nil {
			return nil, err
		}
		logger.Info("the file was reloaded")
		return &next, nil
	}
}
