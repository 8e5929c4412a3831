package daemon

import (
	"cmp"

	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/internal/storage/store"
)

const defaultRetainGigabytes = 25

func (o *MemberOptions) setRetention(settings *config.MemberSettings) {
	if settings.RetainBlocks != nil {
		o.RetainBlocks = *settings.RetainBlocks
		return
	}
	gigabytes := cmp.Or(settings.RetainGigabytes, defaultRetainGigabytes)
	o.SizeLimit = store.SizeLimit{MaxSize: int64(gigabytes) * 1e9, IsDefault: settings.RetainGigabytes == 0}
}

func warnOfUnboundedCopy(options MemberOptions, blocks *store.Store) {
	if options.SizeLimit.IsDefault && blocks.GetRetainBlocks() == 0 {
		options.Logger.Warn("the ledger copy was created without a size limit and is not pruned: set retain_gb to bound it, or retain_blocks = 0 to keep everything")
	}
}
