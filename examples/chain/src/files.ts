// Files that survive a crash whole.
import { existsSync, readFileSync } from 'node:fs';
import { open, rename, writeFile } from 'node:fs/promises';
import { dirname } from 'node:path';

export const readIfAny = (path: string): Buffer | undefined =>
  existsSync(path) ? readFileSync(path) : undefined;

/** Two calls for one path must not overlap. */
export async function replace(path: string, ...parts: (string | Buffer)[]): Promise<void> {
  await writeFile(`${path}.new`, parts, { flush: true });
  await rename(`${path}.new`, path);
  const folder = await open(dirname(path));
  await folder.sync().finally(() => folder.close());
}
