// All the glue between the chain and its node: typed calls, and what to do when the node restarts.
import { readFileSync } from 'node:fs';
import { setTimeout as sleep } from 'node:timers/promises';
import { fileURLToPath } from 'node:url';
import * as grpc from '@grpc/grpc-js';
import { loadSync, type MethodDefinition } from '@grpc/proto-loader';
import type { TurbineDefinition as Calls } from '../generated/kestrel/v1/Turbine.js';

type Request<K extends keyof Calls> = Parameters<Calls[K]['requestSerialize']>[0];
type Response<K extends keyof Calls> = ReturnType<Calls[K]['responseDeserialize']>;
type Listen = <K extends keyof Calls>(name: K, request: Request<K>, each: (it: Response<K>) => void) => void;

const PROTO = fileURLToPath(
  new URL('../../../../crates/api/proto/kestrel/v1/turbine.proto', import.meta.url),
);
const calls = loadSync(PROTO, { longs: Number, defaults: true, oneofs: true })['kestrel.v1.Turbine'];

function method<K extends keyof Calls>(name: K) {
  const it = (calls as Record<K, MethodDefinition<Request<K>, unknown, unknown, Response<K>>>)[name];
  return [it.path, it.requestSerialize, it.responseDeserialize] as const;
}

/** A block's id, in hex, ends with its slot. */
export const slotOf = (id: string): number => Number(Buffer.from(id, 'hex').readBigUInt64LE(24));
export const later = (a?: string, b?: string): string | undefined =>
  !a || (b && slotOf(b) > slotOf(a)) ? b : a;
export const ref = (id?: string) => (id ? { id: Buffer.from(id, 'hex') } : undefined);

export class Kestrel {
  private client: grpc.Client;
  private auth = new grpc.Metadata();

  constructor(address: string, tokenFile: string) {
    this.client = new grpc.Client(address, grpc.credentials.createInsecure(), {
      'grpc.initial_reconnect_backoff_ms': 100,
      'grpc.max_reconnect_backoff_ms': 200,
      'grpc.max_receive_message_length': 17 << 20,
    });
    this.auth.set('authorization', `Bearer ${readFileSync(tokenFile, 'utf8').trim()}`);
  }

  call<K extends keyof Calls>(name: K, request: Request<K>, ms = 10_000): Promise<Response<K>> {
    return new Promise((resolve, reject) =>
      this.client.makeUnaryRequest(
        ...method(name),
        request,
        this.auth,
        { deadline: Date.now() + ms },
        (error, it) => (error ? reject(error) : resolve(it!)),
      ),
    );
  }

  publish(slot: number, parent: string | undefined, data: Buffer): Promise<unknown> {
    return new Promise((resolve, reject) => {
      const done = (error: Error | null) => (error ? reject(error) : resolve(slot));
      const call = this.client.makeClientStreamRequest(...method('Publish'), this.auth, done);
      call.write({ begin: { slot, parent: ref(parent), length: data.length, returnWhenSigned: true } });
      call.write({ data });
      call.end({ finish: {} });
    });
  }

  /** Waits for a block, and gives its bytes and its parent. */
  async read(id: string): Promise<{ data: Buffer; parent?: string }> {
    const { parent } = await this.call('AwaitBlock', ref(id)!);
    const parts = this.client.makeServerStreamRequest(...method('GetBlock'), ref(id)!, this.auth);
    const data = (await parts.map((it: Response<'GetBlock'>) => it.data).toArray()) as Buffer[];
    return { data: Buffer.concat(data), parent: parent?.id.toString('hex') };
  }

  /** Runs `attach` now, and again whenever it fails or a stream breaks, which is the only sign of a restart. */
  async stayAttached(
    attach: (listen: Listen) => Promise<void>,
    report: (error: unknown) => void,
  ): Promise<never> {
    for (;;) {
      const streams: grpc.ClientReadableStream<unknown>[] = [];
      await new Promise((end) => {
        attach((name, request, each) => {
          const stream = this.client.makeServerStreamRequest(...method(name), request, this.auth);
          streams.push(stream.on('data', each).on('error', end).on('end', end));
        }).catch(end);
      }).then(report);
      streams.forEach((it) => it.cancel());
      await sleep(100);
    }
  }
}
