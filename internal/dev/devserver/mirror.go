package devserver

import (
	"context"
	"time"

	"github.com/phasordb/phasordb/internal/control/configstore"
	"github.com/phasordb/phasordb/internal/control/configstore/etcd"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/process/access"
)

// startMirror gives the front the tokens of the config store until ctx ends, also after a restore.
func startMirror(ctx context.Context, connector etcd.Connector) (access.Mirror, error) {
	mirror := new(access.SwitchedMirror)
	loadStore := func() (*configstore.Store, error) {
		store, err := configstore.Open(task.System, connector)
		if err != nil {
			return nil, err
		}
		if err := store.Load(ctx); err != nil {
			store.Close()
			return nil, err
		}
		mirror.SetStore(store)
		return store, nil
	}
	store, err := loadStore()
	if err != nil {
		return nil, err
	}
	go func() {
		for ; ctx.Err() == nil; store, _ = loadStore() {
			if store != nil {
				task.System.Wait(ctx, store.Replaced())
				store.Close()
			}
			task.System.Sleep(ctx, time.Second)
		}
	}()
	return mirror, nil
}
